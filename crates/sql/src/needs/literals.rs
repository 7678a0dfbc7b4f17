use tributary_value::{Expr, Type};
use super::Notes;
impl Notes {
    pub fn cast(&mut self, input: &Expr, from: Type, to: Type, modifier: i32) { let _ = (input, from, to, modifier); }
    pub fn param(&mut self, ty: Type) { let _ = ty; }
}
