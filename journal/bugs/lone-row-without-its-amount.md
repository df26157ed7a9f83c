# A borrower's only loan counted as no debt if its JSON lacked the amount

**Found by** a model that tested templates of version 2.

**How it showed.** Under `css:#loans li.loan >> @data-props >> /owed`, a lone row with `{"id":1}` gave a valid "total of 0". Beside a second row it was refused. A customer with no rows at all was refused too.

**Cause.** Elements that hold JSON were taken for a list only if there were two. And the search of their JSON forgot the container in which they would have stood.

**Fix.** For a whole list, the selector decides: an element that it doesn't name by an id is a row. Version 1 needs a named container for that, so that `css:[data-state]` still reads as the JSON would alone. In version 2 a container without rows is an empty list, and its pattern holds it to that.

**Cost.** A lone element whose JSON may lack the field must be selected by its id.

**Test.** `a_lone_row_of_json_needs_its_amount_and_no_row_is_a_total_of_nothing`, seen to fail.
