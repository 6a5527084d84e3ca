# Switching `publish_via_partition_root` froze the partitions

- **Found by** an independent test.
- **How it showed.** Their changes came under the root's name and were dropped. A REFRESH then doubled the rows.
- **Cause.** An unlisted table stopped the subscription only if it was a followed one's namesake, and never before the last listing.
- **Fix.** It stops if it shares rows with a followed table on either side, at any position.
- **Test.** The reproduction of this name.
- **Cost.** One query at the publisher for each unlisted table.
