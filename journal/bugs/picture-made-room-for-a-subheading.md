# A page without the samples' picture could have a subheading

- **Found by:** a model that tested the fixes to drafts.
- **Showed as:** A loan counted if both samples had a banner above the rows and its page had none.
- **Cause:** Counting pictures as titles raised the number of titles that a lead allows.
- **Fix:** A kind of picture counts only if that number stays. So where the samples have a banner, a subheading that is such a picture still passes.
- **Test:** `a_page_without_the_samples_picture_has_no_room_for_a_subheading`.
