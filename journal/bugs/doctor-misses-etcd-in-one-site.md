# `doctor` accepted an etcd with all members in one site

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** With three endpoints on hosts of `main`, the check `layout` found nothing.

**Cause.** It only counted the endpoints.

**Fix.** It maps each endpoint to the site of the processes on its host, and warns if one site has half of them or more. A host without a node or monitor has no known site.

**Test.** `DoctorTest.WarnsIfOneSiteHasTheMajorityOfEtcd`.

**Cost.** None.
