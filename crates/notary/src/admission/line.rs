//! The straight line that best fits some points.

/// A least-squares fit. Its slope and error are no numbers if all points have the same `x`.
pub(super) struct Line {
    /// The mean point.
    pub centre: (f64, f64),
    /// The standard deviation of `x`.
    pub spread: f64,
    pub slope: f64,
    /// The standard error of the slope.
    pub error: f64,
}

impl Line {
    pub fn through(points: impl ExactSizeIterator<Item = (f64, f64)> + Clone) -> Self {
        let count = points.len() as f64;
        let mean = |of: &dyn Fn(f64, f64) -> f64| points.clone().map(|(x, y)| of(x, y)).sum::<f64>() / count;
        let centre = (mean(&|x, _| x), mean(&|_, y| y));
        let variance = mean(&|x, _| (x - centre.0).powi(2));
        let slope = mean(&|x, y| (x - centre.0) * y) / variance;
        let scatter = mean(&|x, y| (y - centre.1 - slope * (x - centre.0)).powi(2));
        let error = (scatter / variance / (count - 2.0).max(1.0)).sqrt();
        Self { centre, spread: variance.sqrt(), slope, error }
    }
}
