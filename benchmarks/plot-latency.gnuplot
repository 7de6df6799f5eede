# Usage: gnuplot benchmarks/plot-latency.gnuplot
# Draws docs/images/latency-against-load.svg from the rows of `benchmarks/run-suite load` in the file below.
rows = "benchmarks/latency-against-load.txt"

set terminal svg size 720,400 font "sans-serif,13" background "white"
set output "docs/images/latency-against-load.svg"
set xlabel "Offered transfers per second, in thousands"
set ylabel "Confirmation latency, ms"
set logscale y
set yrange [3.5:1000]
set xrange [0:125]
set ytics (4, 6, 10, 20, 50, 100, 200, 500, 1000)
set grid
set key top left reverse Left

plot rows using ($1 / 1000):4 with points pointtype 7 pointsize 0.6 linecolor "#d55e00" title "p99 of each run", \
     rows using ($1 / 1000):3 with points pointtype 5 pointsize 0.6 linecolor "#0072b2" title "p50 of each run", \
     4 with lines dashtype 2 linecolor "#555555" title "Round trip of the link"
