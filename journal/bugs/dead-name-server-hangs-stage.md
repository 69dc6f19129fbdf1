# A dead name server made staged hosts give up their names

**Found by** a model tester, on the operator's tools.

**How it showed.** They gave each other the addresses that ssh had used, which lay on another network, and so waited
for ever.

**Cause.** A host allowed five seconds for the lookup of its name, which is just what the resolver gives its first
server.

**Fix.** That limit is gone, and the resolver's own answer counts.

**Cost.** If every name server is dead, a host is ready only once the resolver has given up.

**Test.** `TestAHostKeepsItsNameThoughTheFirstNameServersAreDead`.
