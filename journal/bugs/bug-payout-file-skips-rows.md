# A payout skipped rows of its file

**Found by** independent testers (models). A file that was sorted by name paid only the rows below its header, with exit code 0. A no-break space in
a header cell hid a first header or a second `amount` column.

**Cause.** The reader ignored everything above the header, to allow a title. `String.strip` keeps U+00A0.

**Fix.** Only a row with one cell and no part of a key is a title. Cells lose every kind of space and invisible character at their ends.
Two more misreads of the same kind are refused: stray quotation marks that join rows into one cell, and `1,250` that spills into a column without a name.

**Cost.** A title with several cells is refused.

**Test.** `PayoutFileTest`.
