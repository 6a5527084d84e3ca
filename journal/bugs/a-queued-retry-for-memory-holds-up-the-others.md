# A queued retry for memory held up the others

- **Seen:** While one query waited for admission to its second chance, another that needed no segment waited behind it until its timeout.
- **Cause:** There was one permit for all retries, taken before admission.
- **Fix:** Admission itself has retries take turns, and one that is waiting holds nothing. The permit is left to those that run on a coordinator alone.
- **Tests:** The reproduction, and `a_second_retry_for_memory_does_not_hold_up_its_lane`.
- **Cost:** An advisory field of `Demand`. Below cluster version 3, several retries may queue as ordinary large queries do.
