# Prepare rounds a parameter to its declared precision

- **Seen:** EXECUTE rounded an argument to its parameter's declared precision.
- **Cause:** PREPARE kept the modifier.
- **Fix:** It drops it.
- **Test:** The reproduction of this name.
- **Cost:** None.
