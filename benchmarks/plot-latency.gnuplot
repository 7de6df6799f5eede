# Usage: gnuplot benchmarks/plot-latency.gnuplot
# Draws docs/images/latency-against-load.svg from the rows of `benchmarks/run-suite load` in the file below.
rows = "benchmarks/latency-against-load.txt"

set terminal svg size 720,400 font "sans-serif,13" background "white"
set output "docs/images/latency-against-load.svg"
set xlabel "Offered transfers per second, in thousands"
set ylabel "Confirmation latency, ms"
set logscale y
set yrange [3.5:5000]
set xrange [0:125]
set ytics (4, 10, 30, 100, 300, 1000, 3000)
set grid
set key top left reverse Left

has_steal(steal_percent) = steal_percent > 3
set style line 1 pointsize 0.6 linecolor "#d55e00"
set style line 2 pointsize 0.6 linecolor "#0072b2"

plot rows using ($1 / 1000):(has_steal($11) ? NaN : $4) with points linestyle 1 pointtype 7 title "p99 of each run", \
     rows using ($1 / 1000):(has_steal($11) ? NaN : $3) with points linestyle 2 pointtype 5 title "p50 of each run", \
     rows using ($1 / 1000):(has_steal($11) ? $4 : NaN) with points linestyle 1 pointtype 6 title "p99, over 3% CPU steal", \
     rows using ($1 / 1000):(has_steal($11) ? $3 : NaN) with points linestyle 2 pointtype 4 title "p50, over 3% CPU steal", \
     4 with lines dashtype 2 linecolor "#555555" title "Round trip of the link"
