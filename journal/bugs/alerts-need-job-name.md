# Four alerts fired only for a job named `sitelog.*`

**Who found it.** A model-labelled tester of the operator's tools. The reproduction is a variant without a script of its own.

**How it showed.** Under the job name `ledger`, every process was down and `SitelogWritesStopped` did not fire.

**Cause.** A process that is down has only the series `up`, which the rules selected by the job's name.

**Fix.** The recording rule `sitelog:up` also selects every job that has exported `sitelog_build_info`, and keeps it selected.

**Limit.** Under another name, Prometheus must have scraped a process since its own start. Nothing else identifies the job.

**Test.** The case of `alerts_test.yml` with the job `ledger`.
