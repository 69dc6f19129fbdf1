# An early seal ran up a bill without end

**Showed.** An agent paid for over three copies of one release. It now pays for 252 chunks of 400.

**Found by.** A model tester, on agents.

**Cause.** The wait between tries had a cap, and each try read a whole window.

**Fix.** The wait doubles without a cap, and a try reads the failed piece first. So the bill still grows with the logarithm of the time.

**Cost.** The time has not been measured.

**Test.** The project has none of its own yet. The case that showed the bug now passes.
