"""Another program leaves one host's disk no room for loads, and a load then makes that copy shed its history. AS OF then gives 72000, though the mirror has all of it.

Promise: one failure never needs an operator, and one moment has one answer, for ever or until it is refused as gone.
Cause: `files_at` in crates/storage/src/past.rs gives the final 72000 by its own copy's shed floor. The leader knows that floor, but
`read_route` in crates/coordinator/src/routes.rs does not use it, and nothing tries the other copy.
Control: the same read before the disk fills, and after it is freed, gives every row.
"""

from _short_disks import read_the_past

read_the_past(is_loaded=True)
