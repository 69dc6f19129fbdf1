# How a night begins, and what that costs
