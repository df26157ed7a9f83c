//! Recognising the answer to the marker among records that can't be read yet.
//!
//! Only what the records hold together counts, since a server may cut the same answer differently each time.

use blindnotary_tls::{
    Keys,
    record::{ContentType, HEADER_LEN, Records},
};

/// How a header starts if its record may hold data.
const DATA_HEADER: [u8; 3] = [23, 3, 3];

/// How a server's stream ends once it has answered the marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MarkerAnswer {
    /// Its bytes of data.
    pub len: usize,
    /// What its records hold: that data, any padding, and any close_notify behind it.
    content_len: usize,
    /// What each record takes on the wire besides what it holds.
    overhead: usize,
}

/// How the records that look like the marker's answer hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// In one record.
    Whole,
    /// In several, as the middle of a page may too.
    Split,
}

impl MarkerAnswer {
    /// From a rehearsal's `records`, whose last `len` bytes of data are the answer.
    pub fn find(records: &[u8], keys: &Keys, len: usize) -> Option<Self> {
        let cipher = keys.server_cipher();
        let overhead = cipher.seal(ContentType::ApplicationData, 0, &[]).len();
        let mut lengths = Vec::new();
        let mut rest = records;
        for record in Records::new(records, keys.server_iv) {
            let mut content = Vec::new();
            let is_data = cipher.open(&record.ok()?, &mut content).ok()? == ContentType::ApplicationData;
            let wire_len = first_record_len(rest)?;
            rest = &rest[wire_len..];
            lengths.push((wire_len, if is_data { content.len() } else { 0 }));
        }
        Self::at_end_of(&lengths, overhead, len)
    }

    /// `lengths` has each record's length on the wire, and that of its data.
    fn at_end_of(lengths: &[(usize, usize)], overhead: usize, len: usize) -> Option<Self> {
        let (mut content_len, mut found) = (len, 0);
        for &(wire_len, data_len) in lengths.iter().rev() {
            content_len += wire_len.checked_sub(overhead + data_len)?;
            found += data_len;
            if found >= len {
                return Some(Self { len, content_len, overhead });
            }
        }
        None
    }

    /// Whether these whole `records` hold as much as the answer does, and nothing before it.
    pub fn fills(self, records: &[u8]) -> bool {
        count_records(records).is_some_and(|count| records.len() == self.content_len + count * self.overhead)
    }

    /// Whether the last of these whole `records` hold exactly as much as the answer does, and in what way.
    pub fn ends(self, records: &[u8]) -> Option<Cut> {
        let starts = (1..=self.content_len).map_while(|count| {
            Some((count, records.len().checked_sub(self.content_len + count * self.overhead)?))
        });
        let mut ends = starts.map(|(count, start)| (count, &records[start..]));
        let (_, end) = ends.find(|&(count, end)| count_records(end) == Some(count))?;
        Some(if first_record_len(end)? >= self.len + self.overhead { Cut::Whole } else { Cut::Split })
    }
}

/// There is no count unless `wire` is a row of whole records.
fn count_records(mut wire: &[u8]) -> Option<usize> {
    let mut count = 0;
    while wire.starts_with(&DATA_HEADER) {
        wire = wire.get(first_record_len(wire)?..)?;
        count += 1;
    }
    wire.is_empty().then_some(count)
}

fn first_record_len(wire: &[u8]) -> Option<usize> {
    let &[.., high, low] = wire.first_chunk::<HEADER_LEN>()?;
    Some(HEADER_LEN + usize::from(u16::from_be_bytes([high, low])))
}

#[cfg(test)]
mod tests {
    use super::*;

    const OVERHEAD: usize = 29;

    fn answer(records: &[usize]) -> MarkerAnswer {
        let lengths = Vec::from_iter(records.iter().map(|&data| (data + OVERHEAD, data)));
        MarkerAnswer::at_end_of(&lengths, OVERHEAD, 230).unwrap()
    }

    fn wire(records: &[usize]) -> Vec<u8> {
        let record = |data: &usize| {
            let len = data + OVERHEAD - HEADER_LEN;
            [&DATA_HEADER[..], &(len as u16).to_be_bytes(), &vec![0; len]].concat()
        };
        records.iter().flat_map(record).collect()
    }

    #[test]
    fn an_answer_is_recognised_however_it_was_cut_at_the_rehearsal_and_is_cut_now() {
        for rehearsal in [&[100, 100, 30, 100, 100, 30][..], &[230, 230], &[460], &[200, 200, 60]] {
            let ends = |records: &[usize]| answer(rehearsal).ends(&wire(records));
            assert_eq!(ends(&[7, 230]), Some(Cut::Whole));
            for split in [&[100, 7, 100, 100, 30][..], &[7, 30, 200], &[1; 300]] {
                assert_eq!(ends(split), Some(Cut::Split), "{split:?}");
            }
            for other in [&[7, 100, 100][..], &[7, 231], &[7, 230 + OVERHEAD], &[100; 9], &[230, 1], &[]] {
                assert_eq!(ends(other), None, "{other:?}");
            }
        }
    }

    #[test]
    fn a_close_notify_behind_the_answer_is_part_of_it() {
        let lengths = [(230 + OVERHEAD, 230), (2 + OVERHEAD, 0)];
        let answer = MarkerAnswer::at_end_of(&lengths, OVERHEAD, 230).unwrap();
        assert_eq!(answer.ends(&wire(&[7, 230, 2])), Some(Cut::Whole));
        assert_eq!(answer.ends(&wire(&[7, 230])), None);
        assert!(answer.fills(&wire(&[230, 2])) && !answer.fills(&wire(&[7, 230, 2])) && !answer.fills(&[]));
    }
}
