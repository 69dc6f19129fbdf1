# A copy from the vault for each region

## The problem

Every piece crossed to every region, however thin the way. With two regions joined at a fifth of one link, a night took 3.1 to 3.3 floors.
One more copy from the vault would have brought that to about 1.

## Options

| Option | Verdict |
|---|---|
| Make each region a fleet of its own | β would then have to hold in every region, and a region that lost its way to the vault could not finish |
| A term of the job, with orders for each region | Every node must agree, the gate's proof changes, and one remote site cannot choose for itself |
| Advice and credit alone | Chosen. The gate, the backstop and the job's ID are untouched. The ceiling rises by exactly the added credit |

mete does not switch to it by itself, since it multiplies the bill.

The fleet's first reader of a piece stays the first in its own region, so a region without the flag still gets its exports on time. The other pieces are dealt
to the region's members by the rule of [kept-readers](kept-readers.md). A first version dealt all pieces and then let the fleet's first readers override that.
The busiest member then read 1.61 shares where the mean was 1.40, so the deal now passes over the pieces that are taken.

## Results

On the outside harness's `thin-link-between-regions`, with the flag, a night took 1.07 floors. The fleet read 2.00 copies and the worst peer 1.46 shares, and no piece crossed.
