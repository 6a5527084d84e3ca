# Fair shares, and short by fact
