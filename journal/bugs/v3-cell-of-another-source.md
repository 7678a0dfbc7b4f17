# One id in 2^32 showed another source's row

**How it showed.** Post 1,084,076,286 got a comment, and its cached count of votes changed. Another post's count became its title.

**Cause.** A shared cell was found by a key's hash, and then only its key was compared. For one key, just 32 bits of that hash
tell two sources apart.

**Fix.** A cell is named by its source and the hash (`view/src/resident/cells.rs`, `CellId`), as is a page's watch on it. A page knows each slot's source
from its plan. The key is still compared whole.

**Test.** `sim/tests/sim/collisions.rs`, `a_cell_stands_only_for_its_own_source`.

**Cost.** Sixteen more bytes are charged for each key that pages show.
