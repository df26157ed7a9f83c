//! Files of CSV, as banks export them.

use blindnotary_shape::Fault;
use serde_json::json;

use super::Rig;

#[test]
fn the_title_line_is_held_and_no_row_hides_in_a_cell() {
    let rig = Rig::new(
        json!({"csv": {"columns": ["Id", "Memo", "Credit", "Debit"], "row": ["{tx}", "{any}", "{pay}", ""],
                                      "take": "some", "most": 2, "distinct": "tx"}}),
    );
    let file = "\u{feff}Id,Memo,\"Credit\",Debit\r\n1,\"Pay, \"\"May\"\"\",\"1,000.50\",\r\n2,Rent,,700";
    assert_eq!(rig.accepts(file), "pay=100050 tx=1");
    assert!(!rig.shape.shows_end(0));
    rig.refuses(&file.replace("\"Credit\",Debit", "Debit,Credit"), "csv/columns/2", Fault::Differs);
    rig.refuses(&file.replace("Debit", "Debit,Reversed"), "csv/columns", Fault::Differs);
    rig.refuses("Id,Memo,Credit,Debit\n1,\"\n2,,5000,\n\",,1\n", "csv/row/2", Fault::Differs);
    rig.refuses("Id,Memo,Credit,Debit\n1,,5000,\n2,\"cut", "csv", Fault::Cut);
}

#[test]
fn all_rows_are_read_up_to_the_last_line() {
    let rig = Rig::new(
        json!({"csv": {"separator": "\t", "columns": ["State", "Owed"], "row": ["{state}", "{debt}"],
        "take": "all", "most": 2, "end": {"fewer_than": 3}, "last_line": ["End"]}}),
    );
    let file = "State\tOwed\nOpen\t$5\nPaid off\t\nEnd";
    assert_eq!(rig.accepts(file), "debt=500 state=Open");
    assert!(rig.shape.shows_end(0));
    (0..file.len()).for_each(|len| rig.refuses(&file[..len], "csv", Fault::Cut));
    rig.refuses(&file.replace("End", "Open\t$1\nEnd"), "csv", Fault::NoEnd);
    rig.refuses(&file.replace("Paid off\t", "Open;$900,000"), "csv/row", Fault::Differs);
    rig.refuses(&file.replace("Paid off", "Late"), "csv/row/1", Fault::Differs);
}

#[test]
fn a_single_row_gives_fields_of_the_page() {
    let rig =
        Rig::new(json!({"csv": {"columns": ["Key", "Value"], "row": ["Holder", "{named}"], "take": "one"}}));
    assert_eq!(rig.accepts("Key,Value\nPayee,Eve\nHolder,\"A \"\"B\"\" &amp; C\""), "named=A \"B\" &amp; C");
    rig.refuses("Key,Value\nPayee,Eve\n", "csv/row/0", Fault::Differs);
}
