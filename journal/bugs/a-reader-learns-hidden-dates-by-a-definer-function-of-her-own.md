# A reader learned hidden dates by a definer function of her own

- **Found by** an independent review of [the earlier fix](a-barrier-view-of-a-definer-function-fails-for-a-date-in-a-hidden-row.md).
- **How it showed.** She wrapped a barrier view in her own SECURITY DEFINER function with `SET DateStyle = DMY`. It gave 22008 beside a hidden `12/25/1980`, and her rows beside `12/05/1980`.
- **Cause.** The setting of any such function was trusted, whoever owned it.
- **Fix.** It counts only if the function's owner may read the external table.
- **Test.** The reproduction of this name.
- **Cost.** An owner who reads day-first files only through such a view needs `ALTER DATABASE ... SET DateStyle`, as any other reader does.
