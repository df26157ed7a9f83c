//! The constraints on the slots' bits. All have degree 9 at most, and every hint is a function of the slots.

use std::ops::RangeInclusive;

use super::check::CUT_DIGITS;
use super::slot::Slot;
use super::{Check, Date, DatePart, Field, Plan, gaps, scaled, unmasked};
use crate::relation::algebra::{Octet, Ring};
use crate::relation::shape::{Checker, is_among};
use crate::relation::total::{add_signed, bits_of, magnitude};

/// A running value whose degree grows by one with each step is committed after this many steps.
const STEPS: usize = 7;

/// A group of constraints.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// No flag is set after one that isn't, so a slot has one unbroken value with one end.
    Whole(Field),
    /// The bytes after a value are zero.
    Padded(Field),
    /// The used slots come first.
    Packed(Field),
    /// Each used slot starts later than the one before.
    Ordered(Field),
    /// The least number of slots are used.
    Enough(Field),
    /// The check of this index holds.
    Check(usize),
}

/// Every rule of a plan. `bit` gives its committed bits, and `checker` takes its hints next.
pub fn constrain<C: Checker>(plan: &Plan, bit: &impl Fn(usize) -> C::Bit, checker: &mut C) {
    Rule::all(plan).for_each(|rule| rule.constrain(plan, bit, checker));
}

impl Rule {
    pub fn all(plan: &Plan) -> impl Iterator<Item = Self> {
        let kinds = [Self::Whole, Self::Padded, Self::Packed, Self::Ordered, Self::Enough];
        let of_fields = plan.fields().flat_map(move |field| kinds.map(|kind| kind(field)));
        of_fields.chain((0..plan.reading.checks.len()).map(Self::Check))
    }

    #[inline(never)]
    pub fn constrain<C: Checker>(self, plan: &Plan, bit: &impl Fn(usize) -> C::Bit, checker: &mut C) {
        let slots = |field: Field| plan.slots(field, bit);
        match self {
            Self::Whole(field) => slots(field).for_each(|slot| descending(&slot.flags, checker)),
            Self::Padded(field) => {
                for slot in slots(field) {
                    for (at, byte) in slot.bytes.iter().enumerate() {
                        byte.iter().for_each(|&bit| checker.require_zero(bit * slot.has_byte(at).not()));
                    }
                }
            }
            Self::Packed(field) => {
                descending(&plan.heads(field, bit).map(|slot| slot.is_used()).collect::<Vec<_>>(), checker);
            }
            Self::Ordered(field) => {
                let starts: Vec<_> =
                    plan.heads(field, bit).map(|slot| (slot.is_used(), slot.position)).collect();
                for [(_, before), (is_used, position)] in starts.windows(2).filter_map(<[_]>::as_array) {
                    let is_later = is_less(before, position, checker);
                    checker.require_zero(*is_used * is_later.not());
                }
            }
            Self::Enough(field) => {
                let least = *plan.reading.fields[field.index()].values.start();
                plan.heads(field, bit)
                    .take(least)
                    .for_each(|slot| checker.require_zero(slot.is_used().not()));
            }
            Self::Check(index) => match &plan.reading.checks[index] {
                Check::Are { field, values } => {
                    let shown =
                        values.iter().map(|value| Slot::holding(Vec::new(), value.len(), Some(value)));
                    same_lists(slots(*field), shown, checker);
                }
                Check::Spell { field, values } => {
                    let shown =
                        values.iter().map(|value| Slot::holding(Vec::new(), value.len(), Some(value)));
                    starts(shown, slots(*field), checker);
                    plan.heads(*field, bit)
                        .skip(values.len())
                        .for_each(|slot| checker.require_zero(slot.is_used()));
                }
                Check::Twinned { field, twin, pages } => {
                    let [first, copy] =
                        pages.map(|page| plan.stretch_len * plan.pages[usize::from(page)].stretches.start);
                    let twins = Vec::from_iter(plan.heads(*twin, bit));
                    plan.heads(*field, bit).for_each(|slot| twinned(&slot, copy - first, &twins, checker));
                }
                Check::Follows { lead, field, but_last } => {
                    let [leads, partners] = [lead, field].map(|it| plan.heads(*it, bit).collect::<Vec<_>>());
                    follows(&leads, &partners, *but_last, checker);
                }
                Check::Counted { field, count } => {
                    let used: Vec<_> = plan.heads(*field, bit).map(|slot| slot.is_used()).collect();
                    let digits = slots(*count).next().map(|slot| slot.bytes).unwrap_or_default();
                    counted(&used, &magnitude(&digits, checker), checker);
                }
                Check::Same(left, right) => {
                    let fields = [*left].into_iter().chain((left != right).then_some(*right));
                    same(fields.flat_map(|field| slots(field).enumerate()), checker);
                }
                Check::Starts(left, right) => starts(slots(*left), slots(*right), checker),
                // Comparing them needs a challenge, so that is proved with the messages.
                Check::Distinct(field) => slots(*field).for_each(|slot| drop(gaps::close(&slot, checker))),
                Check::Unmasked { field, needs_digit, digits_vary } => slots(*field)
                    .take(1)
                    .for_each(|slot| unmasked::require(&slot.bytes, *needs_digit, *digits_vary, checker)),
                check @ (Check::Amounts { field, decimals, each, total }
                | Check::CutAmounts { field, decimals, each, total }
                | Check::ScaledAmounts { field, decimals, each, total, .. }) => {
                    let room = &plan.reading.fields[field.index()];
                    // No sum of these amounts reaches the top bit but one, so none wraps around.
                    let bits = bits_of(room.width + usize::from(*decimals))
                        + room.slots().next_power_of_two().ilog2() as usize
                        + 2;
                    let is_cut =
                        matches!(check, Check::CutAmounts { .. } | Check::ScaledAmounts { is_cut: true, .. });
                    let is_scaled = matches!(check, Check::ScaledAmounts { .. });
                    let notation = Notation { decimals: (*decimals).into(), is_cut, is_scaled };
                    amounts(slots(*field), notation, bits, [each, total], checker);
                }
                Check::Dates { field, within } => slots(*field).for_each(|slot| date(&slot, within, checker)),
            },
        }
    }
}

/// No bit is set after one that isn't.
fn descending<C: Checker>(bits: &[C::Bit], checker: &mut C) {
    bits.windows(2)
        .filter_map(<[_]>::as_array)
        .for_each(|&[before, bit]| checker.require_zero(bit * before.not()));
}

/// Folds `items` with a `step` that raises the degree by one. The result is committed, so it has degree 1.
fn running<C: Checker, T: Copy>(
    start: C::Bit,
    items: &[T],
    checker: &mut C,
    step: impl Fn(C::Bit, T) -> C::Bit,
) -> C::Bit {
    items.chunks(STEPS).fold(start, |value, items| checker.commit(items.iter().copied().fold(value, &step)))
}

/// Compares numbers of one length, lowest bit first. The highest bit in which they differ decides.
fn is_less<C: Checker>(left: &[C::Bit], right: &[C::Bit], checker: &mut C) -> C::Bit {
    let pairs: Vec<_> = left.iter().copied().zip(right.iter().copied()).collect();
    running(C::Bit::zero(), &pairs, checker, |less, (left, right)| less ^ ((left ^ right) * (right ^ less)))
}

/// If `applies`, then `number` is neither below the first bound nor above the second.
fn bounded<C: Checker>(applies: C::Bit, number: &[C::Bit], bounds: [u128; 2], checker: &mut C) {
    let spell = |bound: u128| (0..number.len()).map(|at| Ring::bit(bound >> at & 1 == 1)).collect::<Vec<_>>();
    let [least, most] = bounds.map(spell);
    for (left, right) in [(number, &least[..]), (&most[..], number)] {
        let is_outside = is_less(left, right, checker);
        checker.require_zero(applies * is_outside);
    }
}

/// The shorter list goes on with unused slots.
fn same_lists<C: Checker>(
    mut left: impl Iterator<Item = Slot<C::Bit>>,
    mut right: impl Iterator<Item = Slot<C::Bit>>,
    checker: &mut C,
) {
    while let pair @ ([Some(_), _] | [_, Some(_)]) = [left.next(), right.next()] {
        let [left, right] = pair.map(|slot| slot.unwrap_or_else(|| Slot::holding(Vec::new(), 0, None)));
        let width = left.bytes.len().max(right.bytes.len());
        left.content(width)
            .zip(right.content(width))
            .for_each(|(left, right)| checker.require_zero(left ^ right));
    }
}

fn follows<C: Checker>(leads: &[Slot<C::Bit>], partners: &[Slot<C::Bit>], but_last: bool, checker: &mut C) {
    let is_used = |slot: Option<&Slot<C::Bit>>| slot.map_or(C::Bit::zero(), Slot::is_used);
    for at in 0..leads.len().max(partners.len()) {
        let (lead, partner) = (leads.get(at), partners.get(at));
        for (before, after) in [(lead, partner), (partner, leads.get(at + 1))] {
            let is_in_order = before.zip(after).map_or(C::Bit::zero(), |(before, after)| {
                before.is_used() * is_less(&before.position, &after.position, checker)
            });
            checker.require_zero(is_used(after) * is_in_order.not());
        }
        if !but_last {
            checker.require_zero(is_used(lead) * is_used(partner).not());
        }
    }
}

/// The used slots come first, so bit j of their number is the parity of every 2^j-th flag.
fn counted<C: Checker>(used: &[C::Bit], number: &[C::Bit], checker: &mut C) {
    let mut flags = used.to_vec();
    let mut number = number.iter().copied();
    while let Some(bit) = number.next().or((!flags.is_empty()).then(C::Bit::zero)) {
        checker.require_zero(flags.iter().fold(bit, |parity, &flag| parity ^ flag));
        flags = flags.into_iter().skip(1).step_by(2).collect();
    }
}

/// Each slot comes with its index in its field.
fn same<C: Checker>(slots: impl Iterator<Item = (usize, Slot<C::Bit>)>, checker: &mut C) {
    let mut first = None;
    for (index, slot) in slots {
        if index == 0 {
            checker.require_zero(slot.is_used().not());
        }
        let value = gaps::close(&slot, checker);
        gaps::alike(slot.is_used(), [&value, first.get_or_insert_with(|| value.clone())], checker);
    }
}

fn starts<C: Checker>(
    left: impl Iterator<Item = Slot<C::Bit>>,
    mut right: impl Iterator<Item = Slot<C::Bit>>,
    checker: &mut C,
) {
    for slot in left {
        let other = right.next().unwrap_or_else(|| Slot::holding(Vec::new(), 0, None));
        checker.require_zero(slot.is_used() * other.is_used().not());
        let [value, expected] = [&slot, &other].map(|slot| gaps::close(slot, checker));
        gaps::alike(slot.is_used(), [&value, &expected], checker);
    }
}

/// If `slot` is used, so is one of `twins` that starts `shift` positions later.
fn twinned<C: Checker>(slot: &Slot<C::Bit>, shift: usize, twins: &[Slot<C::Bit>], checker: &mut C) {
    let shift = Vec::from_iter((0..slot.position.len()).map(|at| Ring::bit(shift >> at & 1 == 1)));
    let wanted = add_signed(&slot.position, &shift, C::Bit::zero(), checker);
    let mut is_missing = slot.is_used();
    for twin in twins {
        let differences = Vec::from_iter(wanted.iter().zip(&twin.position).map(|(&one, &other)| one ^ other));
        let is_there = running(twin.is_used(), &differences, checker, |same, differs| same * differs.not());
        is_missing = checker.commit(is_missing * is_there.not());
    }
    checker.require_zero(is_missing);
}

/// How a field's amounts are written.
struct Notation {
    decimals: usize,
    is_cut: bool,
    is_scaled: bool,
}

/// Adds in two's complement of `bits` bits. An unused slot has no digits, and adds zero.
fn amounts<C: Checker>(
    slots: impl Iterator<Item = Slot<C::Bit>>,
    Notation { decimals, is_cut, is_scaled }: Notation,
    bits: usize,
    [each, total]: [&RangeInclusive<i128>; 2],
    checker: &mut C,
) {
    let zero = vec![C::Bit::zero(); bits];
    // The highest sum, and if decimals may have been cut off, the lowest.
    let mut sums = vec![zero.clone(); 1 + usize::from(is_cut)];
    for slot in slots {
        let is_negative = has_among(&slot.bytes, b"-", checker);
        let (digits, has_lost) = match (is_scaled, is_cut) {
            (true, _) => scaled::constrained(&slot.bytes, checker),
            (_, true) => (slot.bytes.clone(), has_among(&slot.bytes, CUT_DIGITS, checker)),
            _ => (slot.bytes.clone(), C::Bit::zero()),
        };
        let digits = [&digits[..], &missing_decimals(&slot.bytes, decimals, checker)].concat();
        let amount = add_signed(&zero, &magnitude(&digits, checker), is_negative, checker);
        let ends =
            if is_cut { extremes(has_lost, &amount, is_negative, checker).into() } else { vec![amount] };
        for (sum, amount) in sums.iter_mut().zip(ends) {
            bounded_signed(slot.is_used(), amount.clone(), each, checker);
            *sum = add_signed(sum, &amount, C::Bit::zero(), checker);
        }
    }
    sums.into_iter().for_each(|sum| bounded_signed(Ring::bit(true), sum, total, checker));
}

fn has_among<C: Checker>(text: &[Octet<C::Bit>], members: &[u8], checker: &mut C) -> C::Bit {
    text.iter().fold(C::Bit::zero(), |any, byte| checker.commit(any ^ (any.not() * is_among(byte, members))))
}

/// The most and the least that an `amount` may have been before its decimals were cut off.
fn extremes<C: Checker>(
    is_cut: C::Bit,
    amount: &[C::Bit],
    is_negative: C::Bit,
    checker: &mut C,
) -> [Vec<C::Bit>; 2] {
    [(is_negative.not(), false), (is_negative, true)].map(|(has_sign, subtracts)| {
        let step = checker.commit(is_cut * has_sign);
        add_signed(amount, &[step], Ring::bit(subtracts), checker)
    })
}

/// For each decimal, a `0` if `text` lacks it, and otherwise a byte that is no digit. Refuses more decimals.
fn missing_decimals<C: Checker>(
    text: &[Octet<C::Bit>],
    decimals: usize,
    checker: &mut C,
) -> Vec<Octet<C::Bit>> {
    // Whether the point has come, and then whether each decimal has.
    let mut seen = vec![C::Bit::zero(); 1 + decimals];
    for byte in text {
        let is_digit = is_among(byte, b"0123456789");
        checker.require_zero(is_digit * seen[decimals]);
        for at in (1..=decimals).rev() {
            seen[at] = checker.commit(seen[at] ^ (is_digit * (seen[at - 1] ^ seen[at])));
        }
        seen[0] = checker.commit(seen[0] ^ (seen[0].not() * is_among(byte, b".")));
    }
    let zero_if = |missing: C::Bit| {
        std::array::from_fn(|place| if b'0' >> place & 1 == 1 { missing } else { C::Bit::zero() })
    };
    seen[1..].iter().map(|seen| zero_if(seen.not())).collect()
}

/// Like [`bounded`], in two's complement. The number's magnitude is below the top bit but one.
fn bounded_signed<C: Checker>(
    applies: C::Bit,
    mut number: Vec<C::Bit>,
    bounds: &RangeInclusive<i128>,
    checker: &mut C,
) {
    // Flipping the sign bit orders signed numbers as unsigned ones. A bound that no number reaches is moved
    // to the nearest that none reaches either.
    let sign = number.len() - 1;
    number[sign] = number[sign].not();
    let reach = 1_i128 << (sign - 1);
    let bounds = [bounds.start(), bounds.end()].map(|&bound| bound.clamp(-reach, reach) as u128 ^ 1 << sign);
    bounded(applies, &number, bounds, checker);
}

fn date<C: Checker>(slot: &Slot<C::Bit>, within: &RangeInclusive<Date>, checker: &mut C) {
    let mut packed = Vec::new();
    for (part, len) in DatePart::ALL {
        // Each of the part's digits is shifted in from below.
        let mut digits = vec![C::Bit::zero(); 4 * len];
        for bytes in slot.bytes.chunks(STEPS) {
            for byte in bytes {
                let is_digit = checker.commit(is_among(&byte[4..], &[part.tag()]));
                let shifted = byte[..4].iter().chain(&digits);
                digits =
                    digits.iter().zip(shifted).map(|(&old, &new)| old ^ (is_digit * (old ^ new))).collect();
            }
            digits = digits.into_iter().map(|bit| checker.commit(bit)).collect();
        }
        packed.extend(digits);
    }
    bounded(slot.is_used(), &packed, [within.start(), within.end()].map(|at| at.packed().into()), checker);
}
