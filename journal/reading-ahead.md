# Reading ahead
