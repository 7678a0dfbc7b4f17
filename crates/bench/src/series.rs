//! Measurements over time, as CSV, as a few short lines, and as a plot.
//!
//! Invariant: both kinds of text can be read back and plotted. Shortening keeps each stretch's most
//! unusual value and never an average, so it hides no spike.

use std::fmt::Write as _;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

const WIDTH: f64 = 720.0;
const MARGIN: f64 = 60.0;
const PANEL: f64 = 70.0;
/// Above each panel, for its name.
const GAP: f64 = 32.0;

#[derive(Debug, PartialEq, Serialize)]
pub struct Series {
    /// Milliseconds between values.
    step: usize,
    columns: Vec<(String, Vec<f64>)>,
    /// What was done, after how many milliseconds.
    events: Vec<(usize, String)>,
}

impl Default for Series {
    fn default() -> Series {
        Series::with_step(Duration::from_secs(1))
    }
}

pub fn median(values: &[f64]) -> f64 {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted.get(sorted.len() / 2).copied().unwrap_or(0.0)
}

pub fn highest(values: &[f64]) -> f64 {
    values.iter().copied().fold(0.0, f64::max)
}

/// Three significant digits or so.
pub fn brief(value: f64) -> String {
    let places = [100.0, 10.0, 0.0].iter().position(|least| value.abs() >= *least).unwrap_or(0);
    let rounded: f64 = format!("{value:.places$}").parse().unwrap_or(value);
    if value >= 10_000.0 && value.is_finite() {
        format!("{:.0}k", value / 1000.0)
    } else {
        rounded.to_string()
    }
}

fn number(text: &str) -> Result<f64> {
    text.replace('k', "e3").parse().with_context(|| format!("{text:?} is not a number"))
}

fn seconds(millis: usize) -> f64 {
    millis as f64 / 1000.0
}

fn millis(seconds: &str) -> Result<usize> {
    Ok((number(seconds)? * 1000.0).round() as usize)
}

impl Series {
    pub fn with_step(step: Duration) -> Series {
        Series { step: step.as_millis() as usize, columns: Vec::new(), events: Vec::new() }
    }

    pub fn step(&self) -> Duration {
        Duration::from_millis(self.step as u64)
    }

    /// Adds one step. Every step must have the same names, in the same order.
    pub fn push(&mut self, values: &[(&str, f64)]) {
        if self.columns.is_empty() {
            self.columns.extend(values.iter().map(|(name, _)| (name.to_string(), Vec::new())));
        }
        self.columns.iter_mut().zip(values).for_each(|((_, all), (_, value))| all.push(*value));
    }

    /// Notes what is being done now, and returns the number of steps so far.
    pub fn mark(&mut self, event: &str) -> usize {
        self.events.push((self.len() * self.step, event.into()));
        self.len()
    }

    pub fn len(&self) -> usize {
        self.columns.first().map_or(0, |(_, values)| values.len())
    }

    pub fn column(&self, name: &str) -> &[f64] {
        self.columns.iter().find(|(own, _)| own == name).map_or(&[], |(_, values)| values)
    }

    pub fn csv(&self) -> String {
        let names: String = self.columns.iter().map(|(name, _)| format!("{name},")).collect();
        let row = |index: usize| {
            let values = self.columns.iter().map(|(_, values)| format!("{:.3},", values[index]));
            let time = index * self.step;
            let event = self.events.iter().find(|(at, _)| *at == time).map_or("", |it| &it.1);
            format!("{},{}{event}\n", seconds(time), values.collect::<String>())
        };
        format!("second,{names}event\n{}", (0..self.len()).map(row).collect::<String>())
    }

    /// A line for each column, with as many values as fit in about `most` characters in all.
    pub fn compact(&self, most: usize) -> String {
        let mut texts = (1..=self.len()).map(|step| self.every(step));
        texts.find(|text| text.len() <= most).unwrap_or_default()
    }

    fn every(&self, step: usize) -> String {
        let events = self.events.iter().map(|(at, event)| format!(" {event}@{}", seconds(*at)));
        let mut text =
            format!("~step {}{}\n", seconds(step * self.step), events.collect::<String>());
        for (name, values) in &self.columns {
            let usual = median(values);
            let further =
                |a: f64, b: f64| if (b - usual).abs() > (a - usual).abs() { b } else { a };
            let kept =
                values.chunks(step).map(|chunk| chunk.iter().copied().fold(chunk[0], further));
            _ = writeln!(text, "~{name} {}", kept.map(brief).collect::<Vec<_>>().join(" "));
        }
        text
    }

    /// Reads CSV, or else the compact lines among any others.
    pub fn parse(text: &str) -> Result<Series> {
        let mut series = Series::default();
        match text.strip_prefix("second,").and_then(|text| text.split_once(",event\n")) {
            Some((names, rows)) => rows.lines().try_for_each(|row| series.parse_row(names, row))?,
            None => {
                let mut lines = text.lines().filter_map(|line| line.trim().strip_prefix('~'));
                lines.try_for_each(|line| series.parse_line(line))?;
            }
        }
        ensure!(series.len() > 0, "there is no series to plot");
        Ok(series)
    }

    fn parse_row(&mut self, names: &str, row: &str) -> Result<()> {
        let (values, event) = row.rsplit_once(',').context("a row is too short")?;
        if self.len() == 1 {
            self.step = millis(values.split(',').next().unwrap_or_default())?;
        }
        if !event.is_empty() {
            self.mark(event);
        }
        let values = names.split(',').zip(values.split(',').skip(1));
        let values: Result<Vec<_>> = values.map(|(name, text)| Ok((name, number(text)?))).collect();
        self.push(&values?);
        Ok(())
    }

    fn parse_line(&mut self, line: &str) -> Result<()> {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["step", step, ref events @ ..] => {
                self.step = millis(step)?;
                for (event, at) in events.iter().filter_map(|event| event.split_once('@')) {
                    self.events.push((millis(at)?, event.into()));
                }
            }
            [name, ref values @ ..] => {
                let values: Result<_> = values.iter().map(|text| number(text)).collect();
                self.columns.push((name.into(), values?));
            }
            [] => {}
        }
        Ok(())
    }

    /// A panel for each column, from zero to its highest value, over one axis of time.
    pub fn svg(&self, title: &str) -> String {
        let end = self.len() * self.step;
        let x = |time: usize| MARGIN + (WIDTH - 1.5 * MARGIN) * time as f64 / end as f64;
        let floor = |panel: usize| GAP + (GAP + PANEL) * (panel + 1) as f64;
        let bottom = floor(self.columns.len()) - GAP - PANEL;
        let mut svg = format!(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {}' \
             font-family='sans-serif' font-size='12'>\n\
             <rect width='100%' height='100%' fill='white'/>\n",
            bottom + GAP
        );
        svg += &label(MARGIN, 20.0, "font-size='15' font-weight='bold'", title);
        for (panel, (name, values)) in self.columns.iter().enumerate() {
            let (floor, top) = (floor(panel), highest(values).max(f64::MIN_POSITIVE));
            let stair = |(index, value): (usize, &f64)| {
                format!("V{:.1}H{:.1}", floor - PANEL * value / top, x((index + 1) * self.step))
            };
            let stairs: String = values.iter().enumerate().map(stair).collect();
            _ = writeln!(
                svg,
                "<path d='M{MARGIN} {floor}{stairs}V{floor}Z' fill='#dbe9f6' stroke='#1f6fb2'/>"
            );
            svg += &label(MARGIN, floor - PANEL - 6.0, "", &name.replace('_', " "));
            svg += &label(MARGIN - 6.0, floor - PANEL + 8.0, "text-anchor='end'", &brief(top));
            svg += &label(MARGIN - 6.0, floor, "text-anchor='end'", "0");
        }
        for second in (0..=end / 1000).step_by(end.div_ceil(50_000).max(1) * 5) {
            svg += &label(
                x(1000 * second),
                bottom + 18.0,
                "text-anchor='middle'",
                &format!("{second} s"),
            );
        }
        for (time, event) in &self.events {
            let x = x(*time);
            _ = writeln!(
                svg,
                "<path d='M{x:.1} {GAP}V{bottom}' stroke='#c0392b' stroke-dasharray='4'/>"
            );
            svg += &label(x + 4.0, GAP + 10.0, "fill='#c0392b'", event);
        }
        svg + "</svg>\n"
    }
}

fn label(x: f64, y: f64, style: &str, text: &str) -> String {
    let text = text.replace('&', "&amp;").replace('<', "&lt;");
    format!("<text x='{x:.1}' y='{y:.1}' {style}>{text}</text>\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_texts_read_back_and_shortening_keeps_spikes_and_dips() {
        [1000, 100].into_iter().for_each(read_back);
    }

    fn read_back(step: usize) {
        let mut series = Series::with_step(Duration::from_millis(step as u64));
        for second in 0..600 {
            if second == 300 {
                series.mark("kill");
            }
            let (p99, rate) = if second == 301 { (250.0, 0.0) } else { (1.5, 20_000.0) };
            series.push(&[("p99_ms", p99), ("reads/s", rate)]);
        }
        assert_eq!(Series::parse(&series.csv()).unwrap(), series);
        let compact = series.compact(300);
        let short = Series::parse(&format!("other output\n{compact}")).unwrap();
        assert!(compact.len() <= 300 && short.events == series.events);
        assert_eq!(short.column("p99_ms")[301 * step / short.step], 250.0);
        assert_eq!(short.column("reads/s")[301 * step / short.step], 0.0);
        assert_eq!(short.svg("a title").matches("<path").count(), 3);
    }
}
