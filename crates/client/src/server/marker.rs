//! Recognising the answer to the marker among records that can't be read yet.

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
    /// The length on the wire of its first record.
    first_len: usize,
    /// The length on the wire of all its records, and of a close_notify behind them.
    wire_len: usize,
    /// Whether the answer takes several records.
    pub is_split: bool,
}

impl MarkerAnswer {
    /// From a rehearsal's `records`, whose last `len` bytes of data are the answer. There is none unless those have
    /// records of their own.
    pub fn find(records: &[u8], keys: &Keys, len: usize) -> Option<Self> {
        let cipher = keys.server_cipher();
        let mut lengths = Vec::new();
        let mut rest = records;
        for record in Records::new(records, keys.server_iv) {
            let mut content = Vec::new();
            let is_data = cipher.open(&record.ok()?, &mut content).ok()? == ContentType::ApplicationData;
            let wire_len = first_record_len(rest)?;
            rest = &rest[wire_len..];
            lengths.push((wire_len, if is_data { content.len() } else { 0 }));
        }
        Self::at_end_of(&lengths, len)
    }

    /// `lengths` has each record's length on the wire, and that of its data.
    fn at_end_of(lengths: &[(usize, usize)], len: usize) -> Option<Self> {
        let mut wire_len = 0;
        let mut missing = len;
        for &(first_len, data_len) in lengths.iter().rev() {
            wire_len += first_len;
            missing = missing.checked_sub(data_len)?;
            if missing == 0 {
                return Some(Self { len, first_len, wire_len, is_split: data_len < len });
            }
        }
        None
    }

    /// Whether these whole `records` end as the answer does. A server that splits it may cut it elsewhere each time.
    pub fn ends(self, records: &[u8]) -> bool {
        let Some(start) = records.len().checked_sub(self.wire_len) else { return false };
        let end = &records[start..];
        end.starts_with(&DATA_HEADER) && (self.is_split || first_record_len(end) == Some(self.first_len))
    }
}

fn first_record_len(wire: &[u8]) -> Option<usize> {
    let &[.., high, low] = wire.first_chunk::<HEADER_LEN>()?;
    Some(HEADER_LEN + usize::from(u16::from_be_bytes([high, low])))
}

#[cfg(test)]
mod tests {
    use super::*;

    const OVERHEAD: usize = 29;

    fn answer(records: &[usize], len: usize) -> Option<MarkerAnswer> {
        MarkerAnswer::at_end_of(&Vec::from_iter(records.iter().map(|&data| (data + OVERHEAD, data))), len)
    }

    fn wire(records: &[usize]) -> Vec<u8> {
        let record = |data: &usize| {
            let len = data + OVERHEAD - HEADER_LEN;
            [&DATA_HEADER[..], &(len as u16).to_be_bytes(), &vec![0; len]].concat()
        };
        records.iter().flat_map(record).collect()
    }

    #[test]
    fn an_answer_in_several_records_is_recognised_only_whole() {
        let answer = answer(&[100, 100, 30, 100, 100, 30], 230).unwrap();
        assert!(answer.is_split && answer.ends(&wire(&[100, 7, 100, 100, 30])));
        assert!(answer.ends(&wire(&[7, 30, 100, 100])));
        for other in [&[7, 100, 100][..], &[7, 230], &[100; 9]] {
            assert!(!answer.ends(&wire(other)), "{other:?}");
        }
    }

    #[test]
    fn an_answer_that_shares_a_record_is_of_no_use() {
        assert_eq!(answer(&[200, 200, 60], 230), None);
        assert!(!answer(&[230, 230, 0], 230).unwrap().is_split);
    }
}
