# Refused logins had one host read everything

**Found by** a model tester, on `mete stage`.

**How it showed.** One of 20 hosts read 14 shares while the rest stood ready.

**Cause.** Only hosts in their first launch were waited for.

**Fix.** Hosts in their first three launches count too, and a new round begins once those that are ready
outnumber those that have begun. The cost is up to three seconds at the start where most hosts are dead.

**Test.** `TestWhenARoundBegins`.
