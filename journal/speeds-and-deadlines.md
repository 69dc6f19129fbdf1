# Scheduling by speed and deadline

[Uneven fleets](../docs/design/speeds.md) describes the design. Its measurements follow.
