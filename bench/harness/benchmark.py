"""A benchmark imports this, so that its servers run a repeated query each time. `LEDGERLINE_DEFAULTS` overrides that."""

import os

os.environ.setdefault("LEDGERLINE_DEFAULTS", "reuse=off")
