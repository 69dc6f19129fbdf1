# `status` showed sound agents as astray during an upgrade

**Found by** a model tester, on the operator's tools.

**How it showed.** With no roster, `--wait` exited with 3 on a finished fleet of two builds.

**Cause.** The number of seats had been added to the part of a report by which jobs are compared, and dea0d410
sends none.

**Fix.** It is reported beside the job. The same tester found that dea0d410's `--wait` fails with an upgraded
agent's key (old-wait-fails-upgraded-agent). That has an upgrade step, since no code is kept only for old
programs.

**Test.** `TestAReportWithNoSeatsIsOfTheSameJob`.
