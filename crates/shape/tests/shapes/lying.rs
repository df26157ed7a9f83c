//! For each check that a shape compiles to, a false page that breaks it alone, and so would pass without it.

use blindnotary_shape::{Pick, Shown};
use blindnotary_zk::relation::reading::{Check, Mismatch};
use serde_json::json;

use crate::lists::{chain, paged};
use crate::support::{Rig, parse, plain, prove, relation};

/// Each lie has pages, with the cursors that they were requested with. Every check but the last, which is on
/// the heads, must be the only one that some lie breaks.
fn assert_each_is_needed(rig: &Rig, lies: &[Vec<(&str, String)>]) {
    let mut needed = Vec::new();
    for lie in lies {
        let pages = &chain(&Vec::from_iter(lie.iter().map(|(sent, body)| (*sent, body.as_str()))));
        assert!(rig.compare(pages, &[]).is_err(), "{lie:?}");

        let mut reading = rig.claim(pages, &Shown::new()).unwrap().reading;
        let texts = rig.compiled.texts(pages.to_vec());
        let Err(Mismatch::Check { check }) = reading.interpret(&texts, &[]) else { panic!("{lie:?}") };
        reading.checks.remove(check);
        assert_eq!(reading.interpret(&texts, &[]).err(), None, "{lie:?}");
        needed.resize(reading.checks.len(), false);
        needed[check] = true;
    }
    assert!(!needed.contains(&false), "{needed:?}");
}

#[test]
fn every_check_on_rows_stops_a_lie() {
    let rig = Rig::new(json!({
        "requests": [{"json": ["{any}", [{"id": "{tx}", "on": "{day}", "sum": "{pay}", "side": "C"}]],
                      "lists": {"/1": {"take": "all", "most": 3, "distinct": "tx", "end": {"count": "/0"}}}}],
        "fields": {"tx": {"type": "id"}, "day": {"type": "date", "like": "31.12.26", "from": "2026-10-01"},
                   "pay": {"type": "amount", "like": "1234", "sum_at_least": "100"}}}));
    let page = r#"[2,[{"id":"a/1","on":"1.10.26","sum":60,"side":"C"},{"side":"C","sum":40,"on":"2.10.26","id":"b"}]]"#;
    rig.accepts(page);
    let lies = [
        ("[2,", "[3,"),
        (r#","id":"b""#, ""),
        (r#""on":"2.10.26","#, ""),
        (r#""side":"C","#, ""),
        (r#""sum":40"#, r#""sum":20,"sum":20"#),
        ("2.10.26", "30.9.26"),
        ("40", "39"),
        (r#""b""#, r#""a\/1""#),
    ];
    assert_each_is_needed(&rig, &lies.map(|(from, to)| vec![("", page.replace(from, to))]));
}

#[test]
fn every_check_across_pages_stops_a_lie() {
    let rig = paged(json!({"flag": "/more"}), json!(false));
    let lies = [
        ("'of':7,'more':true,'rows':[],'next':1", "2", "'of':7,'more':false,'rows':[]"),
        ("'of':7,'more':true,'rows':[]", "1", "'of':7,'more':false,'rows':[],'next':1"),
        ("'of':7,'more':true,'rows':[],'next':1", "1", "'of':7,'more':true,'rows':[]"),
        ("'of':7,'more':true,'more':false,'rows':[],'next':1", "1", "'of':7,'rows':[]"),
        ("'of':7,'more':true,'rows':[],'next':1", "1", "'of':8,'more':false,'rows':[]"),
        ("'of':7777,'more':true,'rows':[],'next':1", "1", "'of':7777,'more':false,'rows':[]"),
        ("'of':7,'of':7,'more':true,'rows':[],'next':1", "1", "'more':false,'rows':[]"),
        ("'of':7,'more':true,'rows':[],'rows':[],'next':1", "1", "'of':7,'more':false"),
        ("'of':7,'more':true,'rows':[{}],'next':1", "1", "'of':7,'more':false,'rows':[]"),
        ("'of':7,'more':true,'rows':[{'owed':50}],'next':1", "1", "'of':7,'more':false,'rows':[{'owed':51}]"),
    ];
    let body = |members: &str| format!("{{{}}}", members.replace('\'', "\""));
    assert_each_is_needed(
        &rig,
        &lies.map(|(first, sent, second)| vec![("", body(first)), (sent, body(second))]),
    );
}

#[test]
fn a_link_in_rows_keeps_a_strangers_rows_out_of_a_total() {
    let shape = json!({"link": "owner",
        "requests": [{"pages": 3, "content_type": "application/json",
                      "json": [{"of": "{owner}", "id": "{tx}", "sum": "{pay}"}],
                      "lists": {"": {"take": "some", "most": 4, "distinct": "tx"}}}],
        "fields": {"owner": {"type": "id", "pattern": "[0-9]{5}"}, "tx": {"type": "id"},
                   "pay": {"type": "amount", "like": "1234", "sum_at_least": "100"}}});
    let rig = Rig::new(shape.clone());
    let first: &[u8] = br#"[{"of":70001,"id":1,"sum":60}]"#;
    let mixed = br#"[{"of":70000,"id":3,"sum":90},{"of":70001,"id":2,"sum":40}]"#;
    rig.honest(&[plain(&[first, b"[]", mixed])]).unwrap();
    assert!(rig.pick(&[br#"[{"of":"**12","id":1,"sum":100}]"#]).is_err());

    for (second, is_honest) in
        [(br#"[{"of":70001,"id":2,"sum":40}]"#, true), (br#"[{"of":70002,"id":2,"sum":40}]"#, false)]
    {
        let (pages, picks) = ([plain(&[first, second])], [0, 1].map(|page| Pick { page, offset: 1 }));
        assert_eq!(rig.compare(&pages, &picks).is_ok(), is_honest);
        let mut claim = rig.claim(&pages, &Shown::new()).unwrap();
        let texts = rig.compiled.texts(pages.to_vec());
        assert_eq!(prove(&relation(claim.clone(), &texts), &picks).is_some(), is_honest);
        claim.reading.checks.retain(|check| !matches!(check, Check::Same(..)));
        assert!(claim.reading.interpret(&texts, &picks).is_ok());
    }

    // Nor can a page without a taken row lend its name.
    let mut named = shape.clone();
    let request = &mut named["requests"][0];
    request["json"] = json!({"name": "{holder}", "rows": request["json"].take()});
    request["lists"] = json!({"/rows": request["lists"][""].take()});
    named["fields"]["holder"] = json!({"type": "name"});
    let rig = Rig::new(named);
    let paid: &[u8] = br#"{"rows":[{"of":70001,"id":1,"sum":100}],"name":"Bob"}"#;
    for (empty, is_honest) in
        [(br#"{"rows":[],"name":"Bob"}"#, true), (br#"{"rows":[],"name":"Ann"}"#, false)]
    {
        assert_eq!(rig.compare(&[plain(&[empty, paid])], &[Pick { page: 1, offset: 9 }]).is_ok(), is_honest);
    }

    // A stranger's page without rows could end the list, or serve another request.
    let mut whole = shape.clone();
    whole["requests"][0]["pages"] = 1.into();
    whole["requests"][0]["lists"][""] =
        json!({"take": "all", "most": 4, "distinct": "tx", "end": {"fewer_than": 9}});
    let mut further = shape;
    further["requests"].as_array_mut().unwrap().push(json!({"content_type": "a/b", "json": {"ok": true}}));
    for shape in [whole, further] {
        assert_eq!(parse(&shape).unwrap_err().place, "/link");
    }
}

#[test]
fn a_name_on_one_page_is_joined_only_to_rows_with_its_link() {
    let me = json!({"json": {"id": "{user}", "name": "{holder}"}});
    let list = json!({"pages": 2, "json": [{"of": "{user}", "id": "{tx}", "sum": "{pay}"}],
                      "lists": {"": {"take": "some", "most": 4, "distinct": "tx"}}});
    let rows = r#"[{"of":70002,"id":1,"sum":900},{"of":70001,"id":2,"sum":100}]"#;
    for order in [[0, 1], [1, 0]] {
        let rig = Rig::new(json!({"link": "user", "requests": order.map(|it| [&me, &list][it]), "fields": {
            "holder": {"type": "name"}, "user": {"type": "id", "pattern": "[0-9]{5}"}, "tx": {"type": "id"},
            "pay": {"type": "amount", "like": "1234", "sum_at_least": "100"}}}));
        let pages = [plain(&[br#"{"id":"7\u0030001","name":"Ann"}"#]), plain(&[rows.as_bytes()])];
        let pages = order.map(|it| pages[it].clone());
        rig.honest(&pages).unwrap();
        for (offset, is_honest) in [(rows.rfind('{').unwrap(), true), (1, false)] {
            let picks = [Pick { page: order[1], offset }];
            assert_eq!(rig.compare(&pages, &picks).is_ok(), is_honest);
            let mut claim = rig.claim(&pages, &Shown::new()).unwrap();
            let texts = rig.compiled.texts(pages.to_vec());
            assert_eq!(prove(&relation(claim.clone(), &texts), &picks).is_some(), is_honest);
            claim.reading.checks.retain(|check| !matches!(check, Check::Same(one, other) if one != other));
            assert!(claim.reading.interpret(&texts, &picks).is_ok());
        }
    }
}
