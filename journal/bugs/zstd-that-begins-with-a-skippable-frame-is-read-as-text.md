# Zstd that began with a skippable frame was read as text

Only an ordinary frame's first bytes were known. Those of the sixteen skippable frames now are too. Test: the reproduction. It cost nothing.
